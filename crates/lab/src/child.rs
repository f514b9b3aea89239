//! Another process of this program, which is told what to do on its stdin and answers in lines. It must end when its input closes.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Result, bail};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdout, Command};

use crate::nodes::certificates;

pub struct Child {
    /// What an error calls it.
    name: &'static str,
    process: tokio::process::Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Child {
    /// Starts one that trusts the nodes of the network in `dir`.
    pub fn spawn(
        name: &'static str,
        dir: &Path,
        arguments: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        arguments(&mut command).envs(certificates::environment(dir));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let lines = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        Ok(Self { name, process, lines })
    }

    /// Gives it a line. If it has ended, [`Self::next_line`] says so.
    pub async fn tell(&mut self, line: &str) {
        let input = self.process.stdin.as_mut().expect("it is piped");
        _ = input.write_all(format!("{line}\n").as_bytes()).await;
    }

    pub async fn next_line(&mut self) -> Result<String> {
        match self.lines.next_line().await? {
            Some(line) => Ok(line),
            None => bail!("{} ended with {}", self.name, self.process.wait().await?),
        }
    }

    /// Closes its input, and waits for it to end.
    pub async fn end(mut self) -> Result<()> {
        Ok(self.process.wait().await.map(drop)?)
    }
}
