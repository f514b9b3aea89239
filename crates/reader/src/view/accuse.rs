//! Finding evidence among the votes on one bundle.

use tallyline_protocol::{CastVote, Evidence};

use super::index::{BundleKey, Key};
use super::proofs;
use super::report::Report;
use super::store::Store;
use super::tally::Cast;

/// Accuses the maker of a stamp, if it votes for a payment that is known to be invalid.
pub(super) fn if_invalid(store: &Store, report: &mut Report, bundle: BundleKey, cast: &Cast) {
    if !report.convicted("invalid_vote").contains(cast.validator())
        && let Some(&position) = store[bundle].invalid.iter().flatten().find(|&&at| cast.covers(at.into()))
    {
        report.accuse(Evidence::InvalidVote(proofs::quote(store, Key { bundle, position }, cast)));
    }
}

/// Looks for validators that voted for one of a bundle's payments in another bundle too.
pub(super) fn double_voters(store: &Store, report: &mut Report, bundle: BundleKey) {
    let remembered = &store[bundle];
    if !remembered.is_copied && remembered.copies.is_empty() {
        return;
    }
    let mut copies = Vec::new();
    for key in store.keys(bundle) {
        let Some(first) = store.first_copy(key) else { continue };
        copies.clear();
        copies.extend(store.places(first));
        // The bundle with the entry looks at all the copies that it lists.
        let is_unlisted = !copies.contains(&key) && remembered.tally.votes_for(key.index()) > 0;
        copies.extend(is_unlisted.then_some(key));
        if copies.len() > 1 && (first == key || is_unlisted) {
            let evidence = proofs::double_votes(store, &copies, report.convicted("double_vote"));
            evidence.into_iter().for_each(|evidence| report.accuse(evidence));
        }
    }
}
