//! The subcommands. Each file has its `Args`, and a `run` that takes them.

mod amendment;
mod audit;
mod batch;
mod demo;
mod devnet;
mod follow;
mod member;
mod migrate;
mod network;
mod node;
mod pass;
mod pay;
pub mod paying;
mod refund;
mod request;
mod settle;
mod status;
mod untold;
mod verify;
mod wallet;
mod webhook;

use anyhow::Result;
pub use batch::withdraw_named_report;
use clap::Subcommand;

use crate::runtime::block_on;

#[derive(Subcommand)]
pub enum Command {
    /// Start a local network, pay, verify, kill a validator, pay again, audit, settle and clean up
    Demo(demo::Args),
    /// Run a funded local network until Ctrl-C
    Devnet(devnet::Args),
    /// Pay a bill or a whole file of them from a wallet, and verify the receipts
    Pay(pay::Args),
    /// Open a payment request at a till, as a URI and a QR code, and learn how it ends
    Request(request::Args),
    /// Pay back all or part of a payment that was received
    Refund(refund::Args),
    /// Make a wallet, show its balance and payments, cancel, restore, watch for payments, or serve it over HTTP
    #[command(subcommand, after_help = wallet::EXAMPLES)]
    Wallet(wallet::Args),
    /// Print a pass, with which the explorer or another program reads a closed network
    Pass(pass::Args),
    /// Check a receipt, a proof of death or of a release, evidence or a statement, offline
    Verify(verify::Args),
    /// Rebuild the log from signed validator output, and check every signature
    Audit(audit::Args),
    /// Write the next statement of the banks' net positions, or recheck statements
    Settle(settle::Args),
    /// Follow every validator's log, and print payments as they become final
    Follow(follow::Args),
    /// Show the health of every node of a network
    Status(status::Args),
    /// Make a member's keys and configs, or check them against the network file
    #[command(subcommand, after_help = member::EXAMPLES)]
    Member(member::Args),
    /// Assemble or inspect a network file
    #[command(subcommand, after_help = network::EXAMPLES)]
    Network(network::Args),
    /// Change banks, nodes or keys while the network runs
    #[command(after_help = amendment::EXAMPLES)]
    Amendment(amendment::Args),
    /// Upgrade a devnet, a node, statements or a wallet from format 1
    Migrate(migrate::Args),
    /// Run a validator, which stamps payments and seals its log
    Validator(node::ValidatorArgs),
    /// Run a witness, which guards one validator's log from another machine
    Witness(node::LogArgs),
    /// Run a gateway, which relays payments and assembles receipts
    Gateway(node::Args),
    /// Run an archive, which stores the logs and serves history
    Archive(node::Args),
    /// Run a delivery node, which brings receipts to tills and banks
    Delivery(node::Args),
    /// Run a bank's service, which keeps its ledger and issues allowances
    Bank(node::Args),
    /// Post a bank's payments to its core system, as signed webhooks
    Webhook(webhook::Args),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Demo(args) => block_on(1, demo::run(args)),
            Self::Devnet(args) => block_on(1, devnet::run(args)),
            Self::Pay(args) => block_on(args.threads(), pay::run(args)),
            Self::Request(args) => block_on(1, request::run(args)),
            Self::Refund(args) => block_on(1, refund::run(args)),
            Self::Wallet(args) => block_on(args.threads(), wallet::run(args)),
            Self::Pass(args) => block_on(1, pass::run(args)),
            Self::Verify(args) => verify::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Settle(args) => settle::run(args),
            Self::Follow(args) => block_on(follow::THREADS, follow::run(args)),
            Self::Status(args) => block_on(1, status::run(args)),
            Self::Member(args) => member::run(args),
            Self::Network(args) => network::run(args),
            Self::Amendment(args) => block_on(1, amendment::run(args)),
            Self::Migrate(args) => migrate::run(args),
            Self::Validator(args) => node::validator(args),
            Self::Witness(args) => node::witness(args),
            Self::Gateway(args) => node::gateway(args),
            Self::Archive(args) => node::archive(args),
            Self::Delivery(args) => node::delivery(args),
            Self::Bank(args) => node::bank(args),
            Self::Webhook(args) => block_on(1, webhook::run(args)),
        }
    }

    /// Nodes log what they do. Other commands print results, and log only trouble.
    pub fn log_level(&self) -> &'static str {
        if self.is_node() { "info" } else { "warn" }
    }

    /// Whether others depend on it while it runs, so that neither a stalled stderr nor SIGHUP may stop it.
    pub fn is_server(&self) -> bool {
        self.is_node() || matches!(self, Self::Webhook(_) | Self::Wallet(wallet::Args::Serve(_)))
    }

    fn is_node(&self) -> bool {
        use Command::{Archive, Bank, Delivery, Gateway, Validator, Witness};
        matches!(self, Validator(_) | Witness(_) | Gateway(_) | Archive(_) | Delivery(_) | Bank(_))
    }
}
