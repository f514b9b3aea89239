# H22. A config error printed a whole secret

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A key file or a token, given in place of a config or a network file, was quoted on stderr.

**Cause.** The TOML parser's message quotes the offending line.

**Fix.** The error gives the line's number and the parser's reason, with any long run of hex digits taken out.

**Tests.** `forming::no_error_quotes_a_secret_file_that_was_given_by_mistake`. `known/secret-in-config-error` showed the bug, and now
passes.

**Cost.** None.
