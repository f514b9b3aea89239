//! When each payment is booked, and what it does to the balances. No I/O.
//!
//! Format 1 did not date its deposits, so its balances are worked back from the deposit with which each account began format 2.
//! That deposit, less all that the account gained by its payments of format 1, is *carried in* before any period.
//! A payment that the opening left out has no line, whenever it turns up. A deposit that is made for it has one.

use tallyline_api::bank::UPGRADE_DEPOSIT;
use tallyline_paperwork::Category;
use tallyline_paperwork::statement::{Line, Particulars};
use tallyline_protocol::{Account, BankIndex, PaymentId, PublicKey, Timestamp};

use crate::books::{Checksum, Fact, Order};
use crate::events::{Event, Uncounted};

/// What some of the journal adds to the statements.
#[derive(Debug, Default)]
pub struct Bookings {
    /// Nothing is booked before this.
    pub booked_until: Timestamp,
    /// The latest timestamp of any line of format 1. Those of format 2 are all later.
    pub old_until: Option<Timestamp>,
    /// Between these times, another journal may have given statements whose boundaries have no orders.
    pub unrecorded: Option<(Timestamp, Timestamp)>,
    pub lines: Vec<Line>,
    /// The lines that were booked earlier, and have been moved.
    pub removed: Vec<Line>,
    pub boundaries: Vec<(Timestamp, Checksum)>,
    /// What each account had before the first period.
    pub carried_in: Vec<(PublicKey, i128)>,
}

impl Bookings {
    /// Takes the journal's next fact. `is_old` says whether an account dates from format 1, and its opening does not leave a payment out.
    pub fn handle_fact(
        &mut self,
        bank: BankIndex,
        fact: &Fact,
        is_old: impl Fn(&PublicKey, PaymentId) -> bool,
    ) {
        match fact {
            &Fact::BookedUntil(time) => self.booked_until = self.booked_until.max(time),
            Fact::Rebooked(rebooking) => {
                let [from, to] = rebooking.lines();
                take_or_put(from, &mut self.lines, &mut self.removed);
                take_or_put(to, &mut self.removed, &mut self.lines);
            }
            Fact::Confirmed(it)
                if [it.payer, it.payee] == [Account::treasury(bank), Account::orders(bank)] =>
            {
                match Order::from_reference(&it.reference) {
                    Some(Order::Boundary { time, checksum }) => self.boundaries.push((time, checksum)),
                    // The journal that gave those statements had booked that far before it gave the order.
                    Some(Order::Unrecorded { until }) if self.booked_until < until => {
                        let (_, end) = self.unrecorded.get_or_insert((self.booked_until, until));
                        *end = until.max(*end);
                    }
                    _ => {}
                }
            }
            Fact::Confirmed(entry) => Event::of(bank, entry).iter().for_each(|it| self.book(it, &is_old)),
            _ => {}
        }
    }

    fn book(&mut self, event: &Event, is_old: impl Fn(&PublicKey, PaymentId) -> bool) {
        let (payment, booked_at) = (event.payment, event.payment.timestamp.max(self.booked_until));
        let line = |is_debit| Line { booked_at, is_debit, payment };
        // Once a statement has been given, the balances carried in from format 1 must not change.
        let can_carry_in = self.booked_until == Timestamp::ZERO;
        if event.uncounted == Some(Uncounted::BeforeUpgrade) {
            let sides = [event.from_customer.then(|| line(true)), event.to_customer.then(|| line(false))];
            for line in sides
                .into_iter()
                .flatten()
                .filter(|it| can_carry_in && is_old(&it.parties().0.key, payment.id))
            {
                self.carried_in.push((line.parties().0.key, -line.change()));
                self.lines.push(line);
                self.old_until = self.old_until.max(Some(payment.timestamp));
            }
        } else if can_carry_in
            && event.credits()
            && is_named_as_an_opening(&payment)
            && is_old(&payment.payee.key, payment.id)
        {
            self.carried_in.push((payment.payee.key, payment.amount.0.into()));
        } else if event.writes_off() {
            let (payer, payee) = (payment.payee, payment.payer);
            let pay_back = Particulars { kind: Category::PayBack, payer, payee, ..payment };
            self.lines.extend((!event.is_repeat).then(|| line(false)));
            self.lines.push(Line { payment: pay_back, ..line(true) });
        } else {
            self.lines.extend(event.debits().then(|| line(true)));
            self.lines.extend(event.credits().then(|| line(false)));
        }
    }
}

/// Takes a line out of one list or, if it is not there, puts it in the other.
fn take_or_put(line: Line, one: &mut Vec<Line>, other: &mut Vec<Line>) {
    match one.iter().position(|it| *it == line) {
        Some(at) => _ = one.swap_remove(at),
        None => other.push(line),
    }
}

/// Such as `format-1`, `format-1+` if that name was taken, or `format-1.2` for the next part of a large balance.
fn is_named_as_an_opening(payment: &Particulars) -> bool {
    let Some(rest) = payment.reference.as_bytes().strip_prefix(UPGRADE_DEPOSIT.as_bytes()) else {
        return false;
    };
    let part = &rest[rest.iter().take_while(|&&it| it == b'+').count()..];
    let is_a_part = part.strip_prefix(b".").is_some_and(|number| number.iter().all(u8::is_ascii_digit));
    payment.kind == Category::Deposit && (part.is_empty() || is_a_part)
}
