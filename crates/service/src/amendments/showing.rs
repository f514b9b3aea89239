//! The one way in which a pass is sent. A removal voids the passes from before it, so a removed node must see none from after it.

use std::cell::OnceCell;

use reqwest::{RequestBuilder, Response, Url};
use tallyline_protocol::{Network, Pass};

use super::Amendments;
use crate::client::{self, CallError};

impl Amendments {
    /// [`client::open`], with a pass. It refuses a removed node, and with [`CallError::NoPass`] any node while it cannot tell which is.
    pub async fn show(&self, pass: &Pass, request: RequestBuilder) -> Result<Response, CallError> {
        let (http, request) = request.build_split();
        let request = request?;
        let is_behind = pass.compare_removals(&self.network()).is_gt();
        if is_behind && !self.is_bank(request.url()) && !self.learn_removals(pass).await {
            return Err(CallError::NoPass(
                "a node may have been removed, and nobody has yet said which".into(),
            ));
        }
        if self.is_removed(request.url()) {
            return Err(CallError::Silent);
        }
        client::open(RequestBuilder::from_parts(http, request).bearer_auth(pass.to_text())).await
    }

    /// Asks for the removals that a pass's signer knew, if any is lacking. Returns whether all are known now.
    pub async fn learn_removals(&self, pass: &Pass) -> bool {
        let are_known = |network: &Network| pass.compare_removals(network).is_le();
        are_known(&self.network()) || Box::pin(self.learn_until(are_known)).await
    }

    /// Remembers the archives and delivery nodes of a network, since a removal does not say where its node was.
    pub fn note_nodes(&self, network: &Network) {
        let mut ever_listed = self.0.ever_listed.lock();
        nodes(network).for_each(|base| _ = ever_listed.entry(base.clone()).or_default());
    }

    /// Whether the URL is that of an archive or a delivery node, listed or removed.
    pub fn is_node(&self, url: &Url) -> bool {
        self.0.ever_listed.lock().iter().any(|node| is_at(node, url))
    }

    /// Whether the URL is that of an archive or a delivery node that was listed, and no longer is.
    pub fn is_removed(&self, url: &Url) -> bool {
        let (network, ever_listed) = (self.network(), self.0.ever_listed.lock());
        let mut bases = ever_listed.iter().filter(|&node| is_at(node, url)).peekable();
        bases.peek().is_some() && bases.all(|(base, _)| nodes(&network).all(|listed| listed != base))
    }

    /// Whether the URL is that of a bank. A bank is never removed.
    pub fn is_bank(&self, url: &Url) -> bool {
        let network = self.network();
        let mut roots = network.banks().filter_map(|(_, bank)| root(bank.http.as_ref()?));
        !self.is_node(url) && roots.any(|root| is_under(&root, url))
    }
}

fn nodes(network: &Network) -> impl Iterator<Item = &String> {
    let file = network.file();
    file.archives.iter().map(|it| &it.http).chain(file.delivery.iter().map(|it| &it.http))
}

fn root(base: &str) -> Option<Url> {
    Url::parse(&format!("{base}/")).ok()
}

fn is_at((base, parsed): (&String, &OnceCell<Option<Url>>), url: &Url) -> bool {
    parsed.get_or_init(|| root(base)).as_ref().is_some_and(|root| is_under(root, url))
}

fn is_under(root: &Url, url: &Url) -> bool {
    url.as_str().starts_with(root.as_str())
}
