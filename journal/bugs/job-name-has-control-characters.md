# `banyan jobs` printed a name's newlines and escape sequences

**Found by** a review. **Cause.** Only `banyan log` replaced control characters.

**Fix.** Both use `replace_control_characters`, which also covers DEL and C1. JSON keeps the name unchanged.

**Test.** `test_tables_have_no_control_characters`. **Cost:** none.
