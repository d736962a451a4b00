# Adapts docs/command-line.md and docs/placement.md to a man page: no links, and no escapes in tables.
s/\[([^]]+)\]\((placement\.md)?#[a-z-]+\)/\1/g
s,\[([^]]+)\]\(([a-z-]+\.md)[^)]*\),\1 (\2),g
s/\\\|/`\&#124;`/g
