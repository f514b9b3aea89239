//! The arithmetic of a majority. It is always of all the listed archives, never of those that answered.

// The number is the protocol's, since it also says how many signed expiries make a proof.
pub use tallyline_protocol::majority;

/// Whether `count` archives are a majority of those `listed`. With none listed there is no majority.
pub const fn is_majority(count: usize, listed: usize) -> bool {
    count >= majority(listed)
}

/// The greatest value that a majority of the archives have reached, so a minority can neither raise it nor hold it down.
///
/// Give one value for each listed archive, and the least possible one for an archive that has not answered. It returns `None`
/// only if no archive is listed.
pub fn reached_by_majority<T: Ord>(each: impl IntoIterator<Item = T>) -> Option<T> {
    let mut each = Vec::from_iter(each);
    each.sort_unstable();
    let needed = majority(each.len());
    each.into_iter().rev().nth(needed - 1)
}
