//! Reading and writing ISO 20022's XML.

use std::borrow::Cow;
use std::fmt::{Display, Write};

use quick_xml::events::Event;
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, Reader};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// A message that is being written.
pub struct Xml(String);

impl Xml {
    /// A whole message, such as a `pain.002.001.10`.
    pub fn document(message: &str, content: impl FnOnce(&mut Self)) -> Vec<u8> {
        let mut xml = Self(format!(
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE}{message}\">"
        ));
        content(&mut xml);
        (xml.0 + "\n</Document>\n").into_bytes()
    }

    /// An element that holds others.
    pub fn group(&mut self, name: &str, content: impl FnOnce(&mut Self)) {
        _ = write!(self.0, "\n<{name}>");
        content(self);
        _ = write!(self.0, "</{name}>");
    }

    /// An element that holds text. A character that XML cannot carry becomes `U+FFFD`.
    pub fn text(&mut self, name: &str, text: impl Display) {
        let text =
            text.to_string().replace(|it| it < ' ' || matches!(it, '\u{fffe}' | '\u{ffff}'), "\u{fffd}");
        _ = write!(self.0, "<{name}>{}</{name}>", quick_xml::escape::escape(text));
    }
}

/// A file's text, by its byte order mark or else by the encoding that it declares.
pub(crate) fn decode(file: &[u8]) -> Result<Cow<'_, str>, String> {
    let declared = match Reader::from_reader(file.trim_ascii_start()).read_event() {
        Ok(Event::Decl(declaration)) => {
            declaration.encoding().and_then(|it| encoding_rs::Encoding::for_label(&it.ok()?))
        }
        _ => None,
    };
    // A declaration that can be read as bytes is not in UTF-16, whatever it says.
    match declared.unwrap_or(encoding_rs::UTF_8).output_encoding().decode(file) {
        (_, encoding, true) => {
            Err(format!("it is not in {}; declare its encoding, or save it as UTF-8", encoding.name()))
        }
        (text, ..) => Ok(text),
    }
}

/// Which message a document is, such as `pain.001.001.09`.
pub(crate) fn message_name(text: &str) -> Result<String, String> {
    let mut reader = NsReader::from_str(text);
    loop {
        let namespace = match reader
            .read_resolved_event()
            .map_err(|error| format!("it is not well-formed XML: {error}"))?
        {
            (_, Event::DocType(_)) => {
                return Err("it has a DOCTYPE, which no ISO 20022 message does".to_owned());
            }
            (ResolveResult::Bound(namespace), Event::Start(_)) => String::from_utf8_lossy(namespace.0),
            (_, Event::Start(_) | Event::Empty(_) | Event::Eof) => "".into(),
            _ => continue,
        };
        let name = namespace.strip_prefix(NAMESPACE).map(str::to_owned);
        return name.ok_or_else(|| {
            format!("it is no ISO 20022 message: its first element's namespace must start with {NAMESPACE}")
        });
    }
}
