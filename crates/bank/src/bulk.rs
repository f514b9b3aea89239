//! Many orders at once. Each account's take effect in the order given, and different accounts' go together.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tallyline_protocol::{MAX_RUN_BILLS, PublicKey};

use crate::Result;
use crate::bank::Bank;
use crate::books::Movement;
use crate::teller::{Answer, Change, Refused, Request};

/// So many go to the teller at a time. That fills its runs, and each is answered well within its patience.
pub const AT_ONCE: usize = 4 * (MAX_RUN_BILLS - 1);

type Answers = Vec<Answer>;

/// Returns an answer for each request. One that follows an undecided order for its account is not tried, and is undecided too.
/// An unfreeze shares the refusal of the account's last new key, since it would let the old key pay again.
pub async fn carry_out(bank: &Bank, requests: Vec<(PublicKey, Request)>) -> Result<Answers> {
    carry_out_by(|part| bank.order(part), requests).await
}

async fn carry_out_by<Given: Future<Output = Result<Answers>>>(
    order: impl Fn(Vec<(PublicKey, Request)>) -> Given,
    requests: Vec<(PublicKey, Request)>,
) -> Result<Answers> {
    // If validators confirm nothing, the caller is not kept waiting for each further part.
    let mut is_stalled = false;
    let (mut answers, mut held_up) = (vec![Err(Refused::Undecided); requests.len()], BTreeSet::new());
    let mut new_keys = HashMap::<PublicKey, Answer>::default();
    for mut wave in waves(&requests) {
        wave.retain(|&place| {
            let (account, request) = &requests[place];
            let Some(&refusal @ Err(_)) = new_keys.get(account).filter(|_| request.is_unfreeze()) else {
                return true;
            };
            answers[place] = refusal;
            false
        });
        for part in wave.chunks(AT_ONCE) {
            if is_stalled {
                break;
            }
            let part: Vec<_> = part.iter().filter(|&&place| !held_up.contains(&requests[place].0)).collect();
            let given = order(part.iter().map(|&&place| requests[place].clone()).collect()).await?;
            is_stalled = part.len() == AT_ONCE && given.iter().all(|it| *it == Err(Refused::Undecided));
            for (&place, answer) in part.into_iter().zip(given) {
                held_up.extend((answer == Err(Refused::Undecided)).then_some(requests[place].0));
                if let (account, Request::Change(Change::Signer(_), _)) = requests[place] {
                    new_keys.insert(account, answer);
                }
                answers[place] = answer;
            }
        }
    }
    Ok(answers)
}

/// The requests' places, in groups that may each be carried out together. Only deposits do not depend on one another.
fn waves(requests: &[(PublicKey, Request)]) -> Vec<Vec<usize>> {
    let (mut waves, mut last) = (Vec::<Vec<_>>::new(), HashMap::<_, (usize, bool)>::default());
    for (place, (account, request)) in requests.iter().enumerate() {
        let is_deposit = matches!(request, Request::Move(Movement::Deposit, ..));
        let follow = |&(wave, was_deposit): &(usize, bool)| wave + usize::from(!(is_deposit && was_deposit));
        let wave = last.get(account).map_or(0, follow);
        last.insert(*account, (wave, is_deposit));
        waves.resize_with(waves.len().max(wave + 1), Vec::new);
        waves[wave].push(place);
    }
    waves
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::OPENING;
    use crate::teller::State;

    /// The operator sends again just the lines that were undecided.
    #[tokio::test]
    async fn an_unfreeze_shares_the_refusal_of_its_new_key_though_the_request_stalls_between_them() {
        let (account, refusal) = (PublicKey([1; 32]), Err(Refused::Stale(OPENING)));
        let changes = [Change::Signer(PublicKey([2; 32])), Change::State(State::Open)];
        let others = (0..2 * AT_ONCE).map(|it| PublicKey(std::array::from_fn(|at| it.to_le_bytes()[at % 4])));
        let requests = changes.map(|it| (account, Request::Change(it, None))).into_iter();
        let order = |part: Vec<(PublicKey, Request)>| async move {
            Ok(vec![if part[0].0 == account { refusal } else { Err(Refused::Undecided) }; part.len()])
        };
        let answers = carry_out_by(order, requests.chain(others.map(|it| (it, Request::OPEN))).collect());
        assert_eq!(answers.await.unwrap()[..2], [refusal; 2]);
    }
}
