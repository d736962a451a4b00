# Bash completion for banyan. Subcommands and options come from its --help.
_banyan() {
  local program=$1 word=$2 candidates
  if ((COMP_CWORD == 1)) && [[ $word != -* ]]; then
    candidates=$("$program" --help | sed -n '/^Subcommands:/,$ s/^  \([a-z]\+\).*/\1/p')
  elif [[ $word == -* ]]; then
    candidates=$("$program" "${COMP_WORDS[@]:1:COMP_CWORD > 1}" --help | grep -oE -- '--[a-z][a-z-]*')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$word" | sort -u)
}
complete -o default -F _banyan banyan
