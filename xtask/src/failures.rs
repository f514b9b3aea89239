//! Finding the failed tests in a step's output, for whoever sees only the end of a run.

/// For each test runner, how a line that names a failed test begins, and what else it holds.
const MARKS: [(&str, &str); 8] = [
    ("test ", " ... FAILED"),     // Rust
    ("", " --- FAILED"),          // Rust, with --quiet
    ("error: test failed, ", ""), // a Rust test program, which may have crashed
    ("FAIL: ", ""),               // Python
    ("ERROR: ", ""),              // Python
    ("✖ ", "ms)"),                // Node
    ("", ": BROKEN "),            // the black box's stories
    ("", ": NOT CARRIED OUT"),
];
const PANICS_SHOWN: usize = 5;
const LAST_LINES_SHOWN: usize = 30;

/// The lines that name a failed test.
pub fn names(output: &str) -> Vec<&str> {
    let names_one =
        |line: &&str| MARKS.iter().any(|(start, rest)| line.starts_with(start) && line.contains(rest));
    let mut seen = std::collections::BTreeSet::new();
    output.lines().map(str::trim).filter(names_one).filter(|line| seen.insert(*line)).collect()
}

/// The first few panics with their messages, and the output's last lines.
pub fn details(output: &str) -> Vec<&str> {
    let lines: Vec<_> = output.lines().collect();
    let panics = lines.windows(4).filter(|it| it[0].contains("panicked at")).take(PANICS_SHOWN).flatten();
    panics.chain(&lines[lines.len().saturating_sub(LAST_LINES_SHOWN)..]).copied().collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_runners_failures_are_named_once_and_nothing_else_is() {
        let failed = [
            "test paying::twice ... FAILED",
            "FAIL: test_upgrade (upgrade.test_upgrade.Case.test_upgrade)",
            "✖ pays a bill once (12.5ms)",
            "stories/keys: BROKEN D16 (31 s): no receipt",
        ];
        let others =
            "test paying::once ... ok\ntest result: FAILED. 1 passed\n✖ failing tests:\n  ✔ pays (1ms)";
        let output = format!("{}\n{others}\n  {}", failed.join("\n"), failed[2]);
        assert_eq!(super::names(&output), failed);
    }
}
