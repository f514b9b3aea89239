//! The openings and deposits in a bank's config, which it carries out before it answers anyone.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::Deserialize;
use tallyline_protocol::{Account, PaymentId, PublicKey, pasted};
use tallyline_service::ConfigError;
use tokio::io::AsyncBufReadExt;
use tokio::task::spawn_blocking;

use crate::bank::Bank;
use crate::books::{Fact, Movement, Sides};
use crate::bulk::{self, AT_ONCE};
use crate::lines::{self, Line};
use crate::owed::{Owed, hash_of};
use crate::teller::{Refused, Request};
use crate::writer::Writer;
use crate::{Config, Error, OpeningDeposit, Result};

/// The name under which a deposit from the config file is made.
const OPENING: &str = "opening";

/// Ends only if an order is refused, or the bank stops.
pub async fn run(bank: Arc<Bank>, config: Config) -> Result<Infallible> {
    let mut requests = Vec::new();
    for OpeningDeposit { account, amount } in config.opening_deposits {
        let key = lines::key_of(bank.index, &account.to_string())
            .map_err(|it| Error::Opening(account, it.detail))?;
        requests.push((key, Request::OPEN));
        requests.extend(
            (amount.0 > 0).then(|| (key, Request::Move(Movement::Deposit, OPENING.to_owned(), amount))),
        );
    }
    let owed = Owed::read([&config.data, &config.mirror])?;
    if let Some(file) = config.opening_orders {
        let path = file.clone();
        let hash = spawn_blocking(move || hash_of(&path)).await.map_err(io::Error::other)?;
        let hash = hash.map_err(|error| ConfigError::new(&file, error))?;
        let done = bank.with(|writer| Ok(writer.teller.books.overview().openings)).await?;
        if done.is_none() && !owed.is_met_by(hash) {
            return Err(Error::OpeningOwed);
        }
        if done != Some(hash) {
            read(&bank, &file).await?;
            bank.with(move |writer| writer.take([Fact::Opened(hash)])).await?;
        }
        if bank.with(|writer| Ok(writer.teller.books.left_out().is_none())).await? {
            let undecided = undecided_beside(&file).await;
            bank.tell(|writer| {
                writer.teller.handle_undecided(undecided);
                Ok(())
            })?;
        }
    }
    let look_back = move |writer: &mut Writer| {
        if owed.is_upgraded || writer.teller.books.date_from_format_1()? {
            writer.teller.handle_upgraded()?;
        }
        let books = &writer.teller.books;
        Ok((books.lost_before().clone(), books.left_out().cloned()))
    };
    let (lost_before, left_out) = bank.with(look_back).await?;
    bank.lost_before.set(lost_before).expect("a process opens once");
    bank.left_out.set(left_out).expect("a process opens once");
    // The file goes first, since it may say that these were made in format 1.
    carry_out(&bank, requests).await?;
    bank.tell(|writer| {
        writer.teller.handle_opened();
        Ok(())
    })?;
    std::future::pending().await
}

/// The payments that the upgrade which wrote `orders` left to the operator. What cannot be read here is only refused as a deposit.
async fn undecided_beside(orders: &Path) -> Sides {
    #[derive(Deserialize)]
    struct Item {
        account: Account,
        name: PaymentId,
    }
    let file = tokio::fs::read(orders.with_extension("").with_extension("undecided.jsonl")).await;
    let read = |line| serde_json::from_slice(line).ok().map(|it: Item| (it.account.key, it.name));
    let file = file.unwrap_or_default();
    let text = pasted::file(&file);
    text.split(|&byte| byte == b'\n').filter_map(read).collect()
}

async fn read(bank: &Bank, file: &Path) -> Result<()> {
    let unreadable = |error: io::Error| ConfigError::new(file, error);
    let opened = tokio::fs::File::open(file).await.map_err(unreadable)?;
    let (mut texts, mut number, mut requests) =
        (tokio::io::BufReader::with_capacity(1 << 20, opened).split(b'\n'), 0, Vec::new());
    while let Some(text) = texts.next_segment().await.map_err(unreadable)? {
        number += 1;
        let wrong = |how: &str| Err(ConfigError::new(file, format!("line {number}: {how}")).into());
        match lines::parse(bank.index, &text) {
            None => {}
            Some(Ok(Line::Order(
                key,
                request @ (Request::Open { .. } | Request::Move(Movement::Deposit, ..)),
            ))) => {
                requests.push((key, request));
            }
            Some(Ok(Line::Carried(fact))) => bank.tell(|writer| writer.take([*fact]))?,
            Some(Ok(Line::Order(..))) => return wrong("this file may hold only openings and deposits"),
            Some(Err(problem)) => return wrong(&problem.detail),
        }
        if number % AT_ONCE == 0 {
            carry_out(bank, std::mem::take(&mut requests)).await?;
        }
    }
    carry_out(bank, requests).await
}

/// Repeats the requests for as long as any is undecided.
async fn carry_out(bank: &Bank, mut requests: Vec<(PublicKey, Request)>) -> Result<()> {
    // Whatever the writer has been told is done first, so a long file does not pile up in its inbox.
    bank.with(|_| Ok(())).await?;
    while !requests.is_empty() {
        let answers = bulk::carry_out(bank, requests.clone()).await?;
        for ((key, request), answer) in std::mem::take(&mut requests).into_iter().zip(answers) {
            match answer {
                Ok(_) => {}
                Err(Refused::Closed) if matches!(request, Request::Open { .. }) => {}
                Err(Refused::Undecided) => requests.push((key, request)),
                Err(refused) => {
                    return Err(Error::Opening(Account { bank: bank.index, key }, refused.to_string()));
                }
            }
        }
    }
    Ok(())
}
