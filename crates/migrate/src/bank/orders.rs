//! The orders with which the new bank opens an old account, and what is left for its operator to decide. No I/O.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyline_api::bank::UPGRADE_DEPOSIT;
use tallyline_api::text;
use tallyline_bank::books::LostBefore;
use tallyline_protocol::{Account, Amount, PaymentId, Range};

use super::accounts::{OldAccount, Why};

/// The most that one payment of the treasury can be.
const MAX_DEPOSIT: u128 = 1 << 48;
/// Another bank may have paid absurd sums. So this is all that balances beyond their first deposit may take of the treasury's line.
const ROOM_FOR_LARGE: u128 = (1 << 62) - 2 * MAX_DEPOSIT;

/// Money that is in no opening. If the account is to have it, the operator deposits it under this name.
#[derive(Debug, PartialEq, Serialize)]
pub(super) struct Undecided {
    pub why: Why,
    pub account: Account,
    pub name: String,
    #[serde(with = "text")]
    pub amount: u128,
    pub payments: Vec<PaymentId>,
}

/// What a bank's opening orders come to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Opened {
    /// How many accounts they open.
    pub accounts: u64,
    /// The sum of those accounts' balances.
    pub balances: u128,
    /// How many items wait for the operator.
    pub undecided: u64,
    #[serde(skip)]
    large: u128,
}

impl Opened {
    /// Adds an account, and returns its lines of the two files.
    pub(super) fn add(&mut self, account: Account, mut old: OldAccount) -> (Vec<Value>, Vec<Undecided>) {
        // An operator may have used any name, and a deposit under an old one would add nothing.
        let mut stem = UPGRADE_DEPOSIT.to_owned();
        while old.deposits.keys().any(|name| name.split('.').next() == Some(&stem)) {
            stem.push('+');
        }
        let item = |why, name, amount, payments| Undecided { why, account, name, amount, payments };
        let incoming = old
            .undecided
            .iter()
            .map(|&(why, id, amount)| item(why, id.to_string(), amount.0.into(), vec![id]));
        let mut undecided: Vec<_> = incoming.collect();
        // The bank settles the whole of a payment that is confirmed later, however little its records give the account.
        let holds = if old.is_open { holds(&mut old.unsettled) } else { Vec::new() };
        let spent = old.paid + holds.iter().map(|(range, _)| u128::from(range.amount().0)).sum::<u128>();
        if spent > old.paid_in {
            undecided.push(item(
                Why::Overdrawn,
                format!("{stem}{}", LostBefore::OVERDRAWN),
                spent - old.paid_in,
                Vec::new(),
            ));
        }
        let mut orders = Vec::new();
        if old.is_open {
            orders.push(json!({ "open": account, "paid_before": old.paid.to_string() }));
            old.paid_back_until.inspect(|until| orders[0]["paid_back_until"] = json!(until));
            // The bank doubts every payment up to that date, unless a deposit is named by its id.
            let early = old.early.iter().filter(|_| old.paid_back_until.is_some());
            let early =
                early.chain(old.unlogged.iter().filter(|it| Some(it.issued_by) > old.paid_back_until));
            // Such a line moves no money, so any amount will do where the old books kept none.
            let early = early.map(|it| (it.id.to_string(), it.amount.max(Amount(1))));
            let deposits = old.deposits.iter().map(|(name, deposit)| (name.clone(), deposit.amount));
            for (name, amount) in deposits.chain(early) {
                orders.push(
                    json!({ "deposited_before": account, "name": name, "amount": amount.0.to_string() }),
                );
            }
            let mut balance = old.paid_in.saturating_sub(spent);
            for (range, payments) in holds {
                let name = format!("{stem}.held.{}", range.start.0);
                orders.extend(
                    payments.iter().map(|id| json!({ "held_back": account, "payment": id, "name": name })),
                );
                undecided.push(item(Why::HeldBack, name, range.amount().0.into(), payments));
            }
            let excess = balance.saturating_sub(MAX_DEPOSIT + ROOM_FOR_LARGE - self.large);
            undecided.extend(
                (excess > 0).then(|| item(Why::TooLarge, format!("{stem}.rest"), excess, Vec::new())),
            );
            balance -= excess;
            for part in 0..balance.div_ceil(MAX_DEPOSIT) {
                let name = if part == 0 { stem.clone() } else { format!("{stem}.{}", part + 1) };
                let amount = (balance - part * MAX_DEPOSIT).min(MAX_DEPOSIT);
                orders.push(json!({ "deposit": account, "name": name, "amount": amount.to_string() }));
            }
            self.accounts += 1;
            self.balances += balance;
            self.large += balance.saturating_sub(MAX_DEPOSIT);
        }
        orders.extend(old.returned.iter().map(|id| json!({ "went_back": id })));
        self.undecided += undecided.len() as u64;
        (orders, undecided)
    }
}

/// Payments that overlap claim the same money, so it is held once for them all.
fn holds(unsettled: &mut [(Range, PaymentId)]) -> Vec<(Range, Vec<PaymentId>)> {
    unsettled.sort_unstable();
    let mut holds = Vec::<(Range, Vec<PaymentId>)>::new();
    for &(range, id) in &*unsettled {
        match holds.last_mut().filter(|(held, _)| held.overlaps(&range)) {
            Some((held, payments)) => {
                held.end = held.end.max(range.end);
                payments.push(id);
            }
            None => holds.push((range, vec![id])),
        }
    }
    holds
}
