//! Why a validator refuses valid payments because of their banks. That depends on the amendments that it knows.

use crate::amendment::BankRefusal;
use crate::network::Network;
use crate::payment::Payment;
use crate::signature::SignatureCheck;
use crate::topic::Topic;

/// The refusals of one list of payments, but for the allowances under later keys, whose signatures are still to be checked.
pub(crate) struct Clearance {
    refusals: Vec<(usize, BankRefusal)>,
    checks: Vec<SignatureCheck>,
    /// The payment's position for each check.
    owners: Vec<usize>,
}

impl Clearance {
    /// `is_known` takes a payment's position, and answers for its allowance's signature.
    pub fn of(network: &Network, payments: &[Payment], is_known: impl Fn(usize) -> bool) -> Self {
        let (mut refusals, mut checks, mut owners) = (Vec::new(), Vec::new(), Vec::new());
        for (position, Payment { terms, .. }) in payments.iter().enumerate() {
            if let Err(refusal) = network.clears(terms.payer.bank, terms.payee.bank) {
                refusals.push((position, refusal));
            }
            let (bank, term) = (terms.payer.bank, terms.allowance.term);
            // This clone must hold the amendment itself, since a validator votes only by those that it has saved.
            if !term.is_first() && network.amendment(Topic::BankKey(bank, term)).is_none() {
                refusals.push((position, BankRefusal::UnknownKey));
            } else if !terms.has_founding_allowance(network)
                && network.bank(bank).is_some()
                && !is_known(position)
            {
                match terms.allowance_check(network) {
                    Ok(check) => {
                        checks.push(check);
                        owners.push(position);
                    }
                    Err(_) => refusals.push((position, BankRefusal::ForgedAllowance)),
                }
            }
        }
        Self { refusals, checks, owners }
    }

    /// Checks the signatures of several lists in one batch. With one list that would only repeat [`Self::refusals`], so it says no.
    ///
    /// They must not join the batch that decides validity. A forgery among them leaves its bundle valid and its sender
    /// unpunished, so it could spoil every batch. Here it costs only this one more.
    pub fn hold_together<'a>(lists: impl Iterator<Item = &'a Self>) -> bool {
        let checks: Vec<_> = lists.map(|list| &list.checks[..]).filter(|it| !it.is_empty()).collect();
        checks.len() > 1 && SignatureCheck::all_hold(&checks.concat())
    }

    /// One refusal for each payment that has any, by rising position. The signatures are checked unless `all_hold`.
    pub fn refusals(self, all_hold: bool) -> Vec<(usize, BankRefusal)> {
        let Self { mut refusals, checks, owners } = self;
        let forged = if all_hold { Vec::new() } else { SignatureCheck::failures(&checks) };
        refusals.extend(forged.into_iter().map(|failed| (owners[failed], BankRefusal::ForgedAllowance)));
        // Of a payment's refusals, one that says that the allowance may be forged is kept before any other, since a forger must
        // learn nothing about the account.
        refusals.sort_unstable_by_key(|&(position, why)| (position, !why.is_unauthorised()));
        refusals.dedup_by_key(|&mut (position, _)| position);
        refusals
    }
}
