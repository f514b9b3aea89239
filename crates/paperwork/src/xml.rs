//! Reading and writing ISO 20022's XML.

use std::borrow::Cow;
use std::fmt::Display;

use quick_xml::events::Event;
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, Reader};

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// A message that is being written, or a piece of one.
#[derive(Default)]
pub struct Xml(String);

impl Xml {
    /// A whole message, such as a `pain.002.001.10`.
    pub fn document(message: &str, content: impl FnOnce(&mut Self)) -> Vec<u8> {
        let mut xml = Self::begin(message);
        content(&mut xml);
        xml.end()
    }

    /// The first piece of a message.
    pub fn begin(message: &str) -> Self {
        Self(format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"{NAMESPACE}{message}\">"))
    }

    /// The bytes of a message's last piece.
    pub fn end(self) -> Vec<u8> {
        (self.0 + "\n</Document>\n").into_bytes()
    }

    /// The bytes of any other piece.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0.into_bytes()
    }

    /// An element that holds others.
    pub fn group(&mut self, name: &str, content: impl FnOnce(&mut Self)) {
        self.open(name);
        content(self);
        self.close(name);
    }

    /// The start of such an element.
    pub fn open(&mut self, name: &str) {
        self.0.extend(["\n<", name, ">"]);
    }

    /// Its end.
    pub fn close(&mut self, name: &str) {
        self.0.extend(["</", name, ">"]);
    }

    /// An element that holds a number, in the currency with this code.
    pub fn amount(&mut self, name: &str, currency: &str, number: &str) {
        self.0.extend(["<", name, " Ccy=\"", currency, "\">", number]);
        self.close(name);
    }

    /// An element that holds text. A character that XML cannot carry becomes `U+FFFD`.
    pub fn text(&mut self, name: &str, text: impl Display) {
        let text =
            text.to_string().replace(|it| it < ' ' || matches!(it, '\u{fffe}' | '\u{ffff}'), "\u{fffd}");
        self.0.extend(["<", name, ">", &quick_xml::escape::escape(text)]);
        self.close(name);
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
