# `--configfile` parsing was quadratic

- **Found** as a lead by an independent tester. 1,200 words of 3,000 characters took over 15 s.
- **Cause.** For each character, the parser searched the rest of the line for a blank.
- **Fix.** It examines only the next character.
- **Test.** `options/configfile_parsing_is_quadratic.sh`.
- **Cost.** None.
