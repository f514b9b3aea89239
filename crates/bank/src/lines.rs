//! Reading orders as the operator writes them.

use tallyline_api::bank::{OrderLine, State, THIS_IS_BANK};
use tallyline_protocol::{Account, Amount, BankIndex, Generation, PaymentId, PublicKey};
use tallyline_service::Problem;

use crate::books::{Fact, LostBefore, Movement};
use crate::teller::{Change, Request};

const MAX_NAME_BYTES: usize = 64;
const ONE_KIND: &str = "an order has exactly one of `open`, `deposit`, `withdraw`, `freeze`, `unfreeze`, `close`, `signer` and `daily_limit`, and only the fields that go with it";

/// What a line says.
pub enum Line {
    /// An order for an account.
    Order(PublicKey, Request),
    /// Something that an account brings along from format 1.
    Carried(Box<Fact>),
}

pub(crate) fn malformed(detail: impl std::fmt::Display) -> Problem {
    Problem::bad_request("malformed", detail)
}

/// The key in a customer's address at this bank.
pub(crate) fn key_of(bank: BankIndex, address: &str) -> Result<PublicKey, Problem> {
    let account: Account = address.parse().map_err(malformed)?;
    let key = strong(account.key)?;
    if account.is_the_banks() {
        return Err(Problem::not_found("unknown_account", "that account is a bank's own"));
    }
    let elsewhere = || Problem::not_found("unknown_account", format!("{THIS_IS_BANK} {bank}"));
    (account.bank == bank).then_some(key).ok_or_else(elsewhere)
}

pub(crate) fn strong(key: PublicKey) -> Result<PublicKey, Problem> {
    if key.has_small_order() { Err(malformed("anyone can sign for that key")) } else { Ok(key) }
}

/// An id is one name, in capitals too.
pub(crate) fn name(name: String) -> Result<String, Problem> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(malformed(format!(
            "a deposit or a withdrawal has a `name` of 1 to {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(name.parse::<PaymentId>().map_or(name, |id| id.to_string()))
}

pub(crate) fn amount(amount: u64) -> Result<Amount, Problem> {
    if amount == 0 { Err(malformed("this order needs an `amount` above zero")) } else { Ok(Amount(amount)) }
}

/// One line of many orders, unless it is blank.
pub fn parse(bank: BankIndex, text: &[u8]) -> Option<Result<Line, Problem>> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
    (!text.is_empty()).then(|| interpret(bank, serde_json::from_slice(text).map_err(malformed)?))
}

/// Each field is taken out as it is used, so any that is left does not go with this order.
fn interpret(bank: BankIndex, mut line: OrderLine) -> Result<Line, Problem> {
    let named = |line: &mut OrderLine| {
        Ok::<_, Problem>((
            name(line.name.take().unwrap_or_default())?,
            amount(line.amount.take().unwrap_or(0))?,
        ))
    };
    let moved =
        |movement, line: &mut _| named(line).map(|(name, amount)| Request::Move(movement, name, amount));
    let changed =
        |change, line: &mut OrderLine| Request::Change(change, line.replaces.take().map(Generation));
    let order = |address: String, request| Ok::<_, Problem>(Line::Order(key_of(bank, &address)?, request));
    let read = if let Some(address) = line.open.take() {
        let paid_before = line.paid_before.take().map(Amount);
        order(address, Request::Open { paid_before, paid_back_until: line.paid_back_until.take() })
    } else if let Some(address) = line.deposit.take() {
        order(address, moved(Movement::Deposit, &mut line)?)
    } else if let Some(address) = line.withdraw.take() {
        order(address, moved(Movement::Withdrawal, &mut line)?)
    } else if let Some(address) = line.freeze.take() {
        order(address, changed(Change::State(State::Frozen), &mut line))
    } else if let Some(address) = line.unfreeze.take() {
        order(address, changed(Change::State(State::Open), &mut line))
    } else if let Some(address) = line.close.take() {
        order(address, changed(Change::State(State::Closed), &mut line))
    } else if let Some(address) = line.signer.take() {
        let key = strong(line.key.take().ok_or_else(|| malformed("this order needs a `key`"))?)?;
        order(address, changed(Change::Signer(key), &mut line))
    } else if let Some(address) = line.daily_limit.take() {
        let most = line.amount.take().map(amount).transpose()?;
        order(address, changed(Change::DailyLimit(most), &mut line))
    } else if let Some(address) = line.deposited_before.take() {
        let (name, amount) = named(&mut line)?;
        Ok(Line::Carried(Fact::DepositedBefore(key_of(bank, &address)?, name, amount).into()))
    } else if let Some((address, payment)) = line.held_back.take().zip(line.payment.take()) {
        let name = name(line.name.take().unwrap_or_default())?;
        Ok(Line::Carried(Fact::HeldBack(key_of(bank, &address)?, payment, name).into()))
    } else if let Some(payment) = line.went_back.take() {
        Ok(Line::Carried(Fact::WentBackBefore(payment).into()))
    } else if let Some(left_out) = line.left_out.take() {
        Ok(Line::Carried(Fact::LeftOut(left_out.into_iter().map(|(it, id)| (it.key, id)).collect()).into()))
    } else if let Some(history) = line.lost_history.take() {
        let overdrawn =
            line.overdrawn.take().into_iter().flatten().map(|(it, amount)| (it.key, amount)).collect();
        let accounts = line.lost_accounts.take().into_iter().flatten().collect();
        Ok(Line::Carried(Fact::LostBefore(LostBefore { history, overdrawn, accounts }).into()))
    } else {
        Err(malformed(ONE_KIND))
    };
    if line == OrderLine::default() { read } else { Err(malformed(ONE_KIND)) }
}
