//! The arithmetic of a majority. It is always of all the listed archives, never of those that answered.

/// The fewest archives that are more than half of those `listed`: one of one, both of two, two of three, three of four.
pub const fn majority(listed: usize) -> usize {
    listed / 2 + 1
}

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
