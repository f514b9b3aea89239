//! Several tills of one shop agree with its money.

use std::collections::BTreeMap;

#[test]
fn every_tills_word_agrees_with_the_money() {
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in 0..5000 {
        let run =
            tallyline_sim::shops::run(seed, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        run.counts.into_iter().for_each(|(what, times)| *counts.entry(what).or_default() += times);
    }
    assert!(counts.len() == 8 && counts.values().all(|&seeds| seeds >= 100), "{counts:?}");
}

#[test]
fn of_two_payments_that_were_both_refunded_in_part_one_goes_back() {
    for seed in [7_100_394_659, 7_100_399_148] {
        tallyline_sim::shops::run(seed, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}
