//! Finding evidence among the votes on one bundle.

use tallyline_protocol::{CastVote, Choice, Evidence, ValidatorSet};

use super::cast::Cast;
use super::disputes::quote;
use super::index::{BundleKey, Key};
use super::report::Report;
use super::store::Store;

/// Accuses the maker of a stamp, if it votes for a payment that is known to be invalid.
pub(super) fn if_invalid(store: &Store, report: &mut Report, bundle: BundleKey, cast: &Cast) {
    if !report.convicted("invalid_vote").contains(cast.validator)
        && let Some(&position) = store[bundle].invalid.iter().flatten().find(|&&at| cast.covers(at.into()))
    {
        report.accuse(Evidence::InvalidVote(quote(store, Key { bundle, position }, cast)));
    }
}

/// Looks for validators whose votes on one of a bundle's payments, here or in another bundle, contradict each other.
pub(super) fn contradictions(store: &Store, report: &mut Report, bundle: BundleKey) {
    let remembered = &store[bundle];
    if !remembered.is_copied && remembered.copies.is_empty() && remembered.stamps.rounds().is_none() {
        return;
    }
    // Such evidence quotes the payment.
    if remembered.stamps.bundle.shown().is_none() {
        return;
    }
    let is_disputed = |copy: &Key| store[copy.bundle].stamps.is_disputed(copy.index());
    let mut copies = Vec::new();
    for key in store.keys(bundle) {
        let Some(first) = store.first_copy(key) else { continue };
        copies.clear();
        copies.extend(store.places(first));
        let has_votes = remembered.stamps.votes_for(key.index()) > 0 || is_disputed(&key);
        let is_unlisted = has_votes && !copies.contains(&key);
        // The bundle with the entry looks at all the copies that it lists.
        if first != key && !is_unlisted {
            continue;
        }
        copies.extend(is_unlisted.then_some(key));
        if copies.len() > 1 {
            double_votes(store, report, &copies);
        }
        if copies.iter().any(is_disputed) {
            yeses_and_noes(store, report, &copies);
        }
        if copies.iter().any(|copy| store[copy.bundle].stamps.later_backers_at_most(copy.index()) > 0) {
            first_yeses(store, report, &copies);
        }
    }
}

fn double_votes(store: &Store, report: &mut Report, copies: &[Key]) {
    let (mut once, mut twice) = <(ValidatorSet, ValidatorSet)>::default();
    for voters in copies.iter().map(|copy| store[copy.bundle].stamps.voters(copy.index())) {
        (once, twice) = (once | voters, twice | (once & voters));
    }
    let place = |copy: Key| store[copy.bundle].stamps.place(copy.index());
    for voter in (twice - report.convicted("double_vote")).iter() {
        let mut casts =
            copies.iter().filter_map(|&it| Some((it, store[it.bundle].stamps.cast(it.index(), voter)?)));
        if let Some(first) = casts.next()
            && let Some(second) =
                casts.find(|other| !other.1.repeats(first.1) || place(other.0) != place(first.0))
        {
            report.accuse(Evidence::DoubleVote(
                quote(store, first.0, first.1),
                quote(store, second.0, second.1),
            ));
        }
    }
}

fn yeses_and_noes(store: &Store, report: &mut Report, copies: &[Key]) {
    let tally = store.tally_of(copies.iter().copied());
    for round in tally.counts().map(|count| count.round) {
        let both = tally.voters(round, Choice::Yes) & tally.voters(round, Choice::No);
        for voter in (both - report.convicted("yes_and_no")).iter() {
            let [yes, no] = [Choice::Yes, Choice::No].map(|choice| {
                let (copy, cast) =
                    store.find(copies.iter().copied(), voter, (round, choice)).expect("it voted");
                quote(store, copy, cast)
            });
            report.accuse(Evidence::YesAndNo(yes, no));
        }
    }
}

fn first_yeses(store: &Store, report: &mut Report, copies: &[Key]) {
    let mut firsts = vec![None; store.quorum.validators()];
    for &copy in copies {
        for yes in store[copy.bundle].stamps.yeses(copy.index()) {
            let (first_copy, first) = *firsts[yes.validator().as_usize()].get_or_insert((copy, yes));
            if first.timestamp() != yes.timestamp()
                && !report.convicted("two_first_yeses").contains(yes.validator())
            {
                report.accuse(Evidence::TwoFirstYeses(
                    quote(store, first_copy, first.0),
                    quote(store, copy, yes.0),
                ));
            }
        }
    }
}
