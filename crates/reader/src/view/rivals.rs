//! Who has voted yes for a rival of a payment, among all that its payer has claimed.
//!
//! A payer can make thousands of payments that are each rivals of thousands of others, so they are never compared in pairs.
//! Each way of being rivals is an overlap of two stretches of the line. The payments are taken in the order of their ends, and
//! meet the claims that start before that. Of those, each validator needs only the one that reaches furthest, and the furthest
//! of another run.

use tallyline_protocol::{Claim, Kind, Offset, Range, Run, ValidatorSet};

use super::claims::span;

/// A claim's stretch for one way of being rivals, and the run whose other payments are no rivals in that way.
type Way = fn(&Claim) -> Option<(Range, Option<Run>)>;

/// Together they are [`Claim::is_rival`].
const WAYS: [Way; 3] = [
    |claim| (claim.kind != Kind::Old).then_some((claim.range, None)),
    |claim| (claim.kind == Kind::Transfer).then_some((span(claim), claim.run)),
    |claim| (claim.kind == Kind::Old).then_some((claim.range, None)),
];

/// For each of `payments`, its rivals among the `backed` claims of the same account, each with those of its voters that no
/// earlier one has. `K` names a payment.
pub(super) fn of<K: Copy + PartialEq>(
    payments: &[(K, Claim)],
    backed: &[(K, Claim, ValidatorSet)],
) -> Vec<Vec<(K, ValidatorSet)>> {
    let voters = backed.iter().fold(ValidatorSet::default(), |all, it| all | it.2);
    let mut rivals: Vec<Vec<(K, ValidatorSet)>> = vec![Vec::new(); payments.len()];
    for way in WAYS {
        let mut asked: Vec<_> =
            payments.iter().zip(&mut rivals).filter_map(|(it, to)| Some((way(&it.1)?, it.0, to))).collect();
        let mut claims: Vec<_> = backed.iter().filter_map(|it| Some((way(&it.1)?, it.0, &it.2))).collect();
        if asked.is_empty() || claims.is_empty() {
            continue;
        }
        asked.sort_by_key(|((range, _), ..)| range.end);
        claims.sort_by_key(|((range, _), ..)| range.start);
        let mut claims = claims.into_iter().peekable();
        let mut furthest = vec![Furthest([None; 2]); voters.iter().last().map_or(0, |it| it.as_usize() + 1)];
        for ((range, run), key, found) in asked {
            while let Some(((range, run), key, voters)) = claims.next_if(|((it, _), ..)| it.start < range.end)
            {
                voters
                    .iter()
                    .for_each(|voter| furthest[voter.as_usize()].add(Reach { end: range.end, key, run }));
            }
            let own = Reach { end: range.end, key, run };
            for voter in found.iter().fold(voters, |unmet, it| unmet - it.1).iter() {
                let other = furthest[voter.as_usize()].0.iter().flatten().find(|it| !it.goes_with(&own));
                let Some(rival) = other.filter(|it| range.start < it.end) else { continue };
                match found.iter_mut().rfind(|it| it.0 == rival.key) {
                    Some((_, voters)) => _ = voters.insert(voter),
                    None => found.push((rival.key, ValidatorSet::from_iter([voter]))),
                }
            }
        }
    }
    rivals
}

#[derive(Clone, Copy)]
struct Reach<K> {
    end: Offset,
    key: K,
    run: Option<Run>,
}

/// The claim that reaches furthest, and the furthest that does not go with it.
#[derive(Clone)]
struct Furthest<K>([Option<Reach<K>>; 2]);

impl<K: PartialEq> Reach<K> {
    fn goes_with(&self, other: &Self) -> bool {
        self.key == other.key || Run::same(self.run, other.run)
    }
}

impl<K: Copy + PartialEq> Furthest<K> {
    fn add(&mut self, mut new: Reach<K>) {
        let [first, second] = &mut self.0;
        let first = first.get_or_insert(new);
        if first.end < new.end {
            std::mem::swap(first, &mut new);
        }
        if !new.goes_with(first) && second.is_none_or(|it| it.end <= new.end) {
            *second = Some(new);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn claim() -> impl Strategy<Value = Claim> {
        let kind = prop_oneof![4 => Just(Kind::Transfer), 1 => Just(Kind::Cancel), 1 => Just(Kind::Old)];
        (0..12u64, 0..6u64, 1..4u64, proptest::option::of(0..3u8), kind).prop_map(
            |(known, gap, amount, run, kind)| {
                let range = Range { start: Offset(known + gap), end: Offset(known + gap + amount) };
                Claim { range, known: Offset(known), run: run.map(|it| Run([it; 16])), kind }
            },
        )
    }

    proptest! {
        #[test]
        fn it_finds_what_comparing_every_pair_finds(claims in prop::collection::vec((claim(), 0..16u64), 1..12)) {
            let backed: Vec<_> = (0..).zip(claims).map(|(key, it)| (key, it.0, ValidatorSet::from_words([it.1]))).collect();
            let payments: Vec<(usize, _)> = backed.iter().map(|it| (it.0, it.1)).collect();
            for (&(key, claim), found) in payments.iter().zip(of(&payments, &backed)) {
                let rivals = backed.iter().filter(|it| it.0 != key && it.1.is_rival(&claim));
                let mut against = rivals.clone().fold(ValidatorSet::default(), |all, it| all | it.2);
                for (rival, voters) in found {
                    prop_assert!(rivals.clone().any(|it| it.0 == rival && it.2 & against & voters == voters));
                    against = against - voters;
                }
                prop_assert!(against.is_empty());
            }
        }
    }
}
