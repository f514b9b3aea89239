//! The large tables, as they grow and are churned.

use std::collections::VecDeque;

use super::lookup::Lookup;
use super::pages::Pages;

#[test]
fn pages_never_move_a_value_and_reuse_their_room() {
    let (mut pages, mut keys) = (Pages::default(), VecDeque::new());
    let first = pages.insert(u64::MAX);
    let place = &raw const pages[first];
    for value in 0..100_000 {
        keys.push_back((pages.insert(value), value));
        if let Some((key, value)) = (keys.len() > 5000).then(|| keys.pop_front()).flatten() {
            assert_eq!(pages.remove(key), value);
        }
    }
    assert!(keys.iter().all(|&(key, value)| pages[key] == value && key < 6000));
    assert_eq!((&raw const pages[first], pages[first]), (place, u64::MAX));
}

#[test]
fn a_lookup_grows_a_little_at_a_time() {
    // About one turn's payments after a short stall.
    const STEP: u32 = 4096;
    let (mut lookup, mut before) = (Lookup::default(), 0);
    for step in 0..250 {
        (step * STEP..(step + 1) * STEP).for_each(|key| lookup.insert(&key, key));
        assert!(lookup.capacity() < before + 8 * STEP as usize, "at step {step}");
        before = lookup.capacity();
    }
    assert!((0..250 * STEP).all(|key| lookup.find(&key, |value| value == key).is_some()));
}
