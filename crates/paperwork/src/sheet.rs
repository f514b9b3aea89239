//! CSV files as spreadsheets save them, and text that stays text in one.

use std::borrow::Cow;

use csv::{ByteRecord, Reader, ReaderBuilder};
use tallyline_protocol::pasted;

use crate::{Faults, is_among};

/// The header is looked for in so many rows, since a title may come first.
const HEADER_WITHIN: usize = 50;
const DELIMITERS: [u8; 4] = *b",;\t|";
const HIDDEN_ROW: &str =
    "two quotation marks enclose what looks like another row, which would be lost; remove them";
/// As spreadsheets shorten them in English, German, Dutch, French, Italian, Spanish, Portuguese, the Scandinavian languages and
/// Polish, and then in full in English and German.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep sept oct nov dec jän mär mrz mai okt dez mrt mei janv févr mars avr \
                      juin juil août déc gen mag giu lug ago set ott dic ene abr fev out maj des \
                      sty lut kwi cze lip sie wrz paź lis gru \
                      january february march april june july august september october november december \
                      januar februar märz juni juli oktober dezember";
/// Without it, some spreadsheets do not take a file for UTF-8.
pub(crate) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A table with a header. Only the cells that are asked for need to be UTF-8.
pub(crate) struct Sheet<'a> {
    /// All that comes before the header.
    titles: &'a [u8],
    /// All that follows it.
    body: &'a [u8],
    delimiter: u8,
    /// In lower case, with `_` between words.
    columns: Vec<String>,
    /// Even an empty cell beyond these may have been pushed there by a stray delimiter.
    most_cells: usize,
    /// How many lines end before `body`.
    lines: usize,
}

/// A row that is not empty.
pub(crate) struct Row<'a> {
    /// Its line in the file, from 1.
    pub number: usize,
    cells: &'a ByteRecord,
    line: &'a [u8],
    delimiter: u8,
}

/// A cell that a spreadsheet shows as this text, and does not take for a formula, a number or a date. It gets an apostrophe
/// in front if need be, which this crate's readers take off again.
pub fn cell(text: &str) -> Cow<'_, str> {
    if needs_apostrophe(text) { format!("'{text}").into() } else { text.into() }
}

/// A [`cell`] as it stands between commas, for a row whose other cells never need quotation marks.
pub fn field(text: &str) -> Cow<'_, str> {
    enclosed(cell(text))
}

/// Spreadsheets split a row at more than its commas.
fn enclosed(cell: Cow<'_, str>) -> Cow<'_, str> {
    match cell.contains([',', ';', '"', '\t', '\r', '\n']) {
        true => format!("\"{}\"", cell.replace('"', "\"\"")).into(),
        false => cell,
    }
}

/// A CSV file that spreadsheets and programs both read. It has a byte order mark only if it needs one to be taken for UTF-8.
pub fn write(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> Vec<u8> {
    let file = self::rows(std::iter::once(header.iter().map(|&name| name.to_owned()).collect()).chain(rows));
    if file.is_ascii() { file } else { [BYTE_ORDER_MARK, &file].concat() }
}

/// Some rows of a CSV file, all of one length.
pub fn rows(rows: impl IntoIterator<Item = impl IntoIterator<Item = impl AsRef<str>>>) -> Vec<u8> {
    let mut file = String::new();
    for row in rows {
        for (at, cell) in row.into_iter().enumerate() {
            file.extend([if at == 0 { "" } else { "," }, &enclosed(cell.as_ref().into())]);
        }
        file.push('\n');
    }
    file.into_bytes()
}

/// A batch's references are read by this rule, and they name its bills for ever. So the rule must never take in fewer texts.
fn needs_apostrophe(text: &str) -> bool {
    let text = text.trim_start_matches('\'').trim_start();
    let keeps_its_digits =
        text.len() <= 11 && !text.starts_with('0') && text.bytes().all(|it| it.is_ascii_digit());
    text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) || (is_a_value(text) && !keeps_its_digits)
}

/// Whether a spreadsheet would take this for a number, a sum of money, a date, a time or a truth value.
fn is_a_value(text: &str) -> bool {
    let is_month = |word: &str| is_among(MONTHS, word);
    let mut words = text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).peekable();
    let starts_as_one = text.starts_with(|it: char| it.is_ascii_digit() || ".($€£¥".contains(it))
        || words.peek().is_some_and(|word| text.starts_with(word) && is_month(word));
    let has_digits = text.contains(|it: char| it.is_ascii_digit());
    (starts_as_one && has_digits && words.all(|word| is_among("e am pm", word) || is_month(word)))
        || is_among("true false wahr falsch", text)
}

impl<'a> Sheet<'a> {
    /// Finds the header, which is the first row that has at least two of these columns. It also shows the delimiter.
    pub fn new(file: &'a [u8], known: &[&str]) -> Result<Self, String> {
        if file.starts_with(b"PK\x03\x04") || file.starts_with(b"\xd0\xcf\x11\xe0") {
            return Err("this is a workbook; save it as CSV UTF-8".to_owned());
        }
        let with = |delimiter| {
            let (mut reader, mut cells) = (reader(file, delimiter), ByteRecord::new());
            for _ in 0..HEADER_WITHIN {
                let titles = &file[..end_of_row(file, &reader)];
                reader.read_byte_record(&mut cells).ok()?;
                let columns: Vec<_> = cells.iter().take(1024).map(column_name).collect();
                if columns.iter().filter(|it| known.contains(&it.as_str())).count() >= 2 {
                    if hides_a_row(&cells, delimiter) {
                        return Some(Err(format!("the header: {HIDDEN_ROW}")));
                    }
                    let (head, body) = file.split_at(end_of_row(file, &reader));
                    let (most_cells, lines) = (cells.len(), line_ends(head));
                    return Some(Ok(Self { titles, body, delimiter, columns, most_cells, lines }));
                }
            }
            None
        };
        let missing = || {
            format!(
                "it has no header; one of its first rows must name its columns, from: {}",
                known.join(", ")
            )
        };
        DELIMITERS.into_iter().find_map(with).ok_or_else(missing)?
    }

    /// The rows above the header, as if they were below it.
    pub fn titles(&self) -> Self {
        Self {
            titles: &[],
            body: self.titles,
            delimiter: self.delimiter,
            columns: self.columns.clone(),
            most_cells: usize::MAX,
            lines: 0,
        }
    }

    /// The names of its columns.
    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// Where the column of this name is, if there is one.
    pub fn column(&self, name: &str) -> Result<Option<usize>, String> {
        let mut places = (0..self.columns.len()).filter(|&at| self.columns[at] == name);
        match (places.next(), places.next()) {
            (place, None) => Ok(place),
            _ => Err(format!("the header has two columns `{name}`")),
        }
    }

    /// The same for a column that there must be.
    pub fn required(&self, name: &str) -> Result<usize, String> {
        self.column(name)?.ok_or_else(|| format!("the header has no column `{name}`"))
    }

    /// Whether it has more rows than this. It is far quicker than reading them.
    pub fn has_more_rows_than(&self, most: usize) -> bool {
        let rows = || {
            reader(self.body, self.delimiter).into_byte_records().flatten().filter(|it| !is_blank(it.iter()))
        };
        line_ends(self.body) >= most && rows().nth(most).is_some()
    }

    /// Gives `take` each row, and fails with all that it finds wrong.
    pub fn each(&self, mut take: impl FnMut(Row) -> Result<(), String>) -> Result<(), Faults> {
        let (mut reader, mut cells) = (reader(self.body, self.delimiter), ByteRecord::new());
        let (mut faults, mut lines, mut start) = (Faults::default(), self.lines, 0);
        while reader.read_byte_record(&mut cells).map_err(|error| error.to_string())? {
            let end = end_of_row(self.body, &reader);
            let text = &self.body[std::mem::replace(&mut start, end)..end];
            let number = lines + line_ends(&text[..text.len() - text.trim_ascii_start().len()]) + 1;
            lines += line_ends(text);
            let outcome = if is_blank(cells.iter()) {
                Ok(())
            } else if line_ends(text.trim_ascii()) > 0 && !has_whole_quotes(text, self.delimiter) {
                Err("a quotation mark is not closed, so the rows after it would be lost in its cell"
                    .to_owned())
            } else if end == self.body.len() && ends_inside_a_cell(text, &cells, self.delimiter) {
                Err("a quotation mark is not closed, so the file may have been cut short".to_owned())
            } else if hides_a_row(&cells, self.delimiter) {
                Err(HIDDEN_ROW.to_owned())
            } else if cells.len() > self.most_cells {
                let delimiter = char::from(self.delimiter);
                Err(format!(
                    "it has more cells than the header; put a cell that holds {delimiter:?} in quotation marks, \
                     and end a row with {delimiter:?} only if the header has a column there"
                ))
            } else {
                take(Row { number, cells: &cells, line: text, delimiter: self.delimiter })
            };
            outcome.unwrap_or_else(|fault| faults.add(format_args!("row {number}: {fault}")));
        }
        faults.check()
    }
}

impl Row<'_> {
    /// A cell's text, without the blanks around it.
    pub fn text(&self, column: usize) -> Result<&str, String> {
        let text = self.marked_text(column)?;
        Ok(text.strip_prefix('\'').filter(|rest| needs_apostrophe(rest)).unwrap_or(text))
    }

    /// The same with the apostrophe that keeps it as text, if it has one.
    pub fn marked_text(&self, column: usize) -> Result<&str, String> {
        let cell = self.cells.get(column).unwrap_or_default();
        if is_left_open(cell) {
            return Err(format!(
                "a quotation mark is not closed in cell {}; remove the space before it",
                column + 1
            ));
        }
        let text = str::from_utf8(cell);
        let text =
            text.map_err(|_| format!("cell {} is not UTF-8; save the file as CSV UTF-8", column + 1))?.trim();
        Ok(if is_quoted_after_a_space(cell) { pasted::trim(text) } else { text })
    }

    /// Whether a delimiter, a line end or a closing quotation mark shows that the file was not cut short in this cell, or before it.
    pub fn is_whole_through(&self, column: usize) -> bool {
        match self.line.last() {
            Some(b'\r' | b'\n') => true,
            Some(b'"') => column < self.cells.len(),
            _ => column + 1 < self.cells.len(),
        }
    }

    /// This cell and the next as one text, if nothing but a bare comma parts them.
    pub fn joined_with_next(&self, column: usize) -> Option<String> {
        let joined = [self.cells.get(column)?, self.cells.get(column + 1)?].join(&b',');
        let is_bare = self.delimiter == b',' && self.line.windows(joined.len()).any(|it| it == joined);
        String::from_utf8(joined).ok().filter(|_| is_bare)
    }
}

fn reader(text: &[u8], delimiter: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text)
}

/// The reader stops between the two bytes that end a line on Windows.
fn end_of_row(text: &[u8], reader: &Reader<&[u8]>) -> usize {
    let end = reader.position().byte() as usize;
    end + usize::from(text[..end].ends_with(b"\r") && text[end..].starts_with(b"\n"))
}

fn line_ends(text: &[u8]) -> usize {
    (0..text.len())
        .filter(|&at| text[at] == b'\n' || (text[at] == b'\r' && text.get(at + 1) != Some(&b'\n')))
        .count()
}

/// Whether each quotation mark that opens a cell has one that closes it, at the cell's end.
fn has_whole_quotes(row: &[u8], delimiter: u8) -> bool {
    let pieces: Vec<_> = row.split(|&byte| byte == b'"').collect();
    let mut after_closing = pieces.iter().step_by(2).skip(1).filter_map(|piece| piece.first());
    pieces.len() % 2 == 1 && after_closing.all(|byte| [delimiter, b'\r', b'\n'].contains(byte))
}

/// Whether a row ends inside a quoted cell, which would then take in a further line. The reader accepts that silently.
fn ends_inside_a_cell(row: &[u8], cells: &ByteRecord, delimiter: u8) -> bool {
    cells.iter().next_back().is_some_and(is_left_open)
        || reader(&[row, b"\nmore"].concat(), delimiter).into_byte_records().count() == 1
}

/// After a space, the reader does not see that a cell is quoted, and keeps its marks.
fn is_quoted_after_a_space(cell: &[u8]) -> bool {
    cell.starts_with(b" ") && cell.trim_ascii_start().starts_with(b"\"")
}

fn is_left_open(cell: &[u8]) -> bool {
    is_quoted_after_a_space(cell) && cell.iter().filter(|&&byte| byte == b'"').count() % 2 == 1
}

/// Whether a cell of several lines has one that is itself divided into cells, with a payee among them.
fn hides_a_row(cells: &ByteRecord, delimiter: u8) -> bool {
    let is_line_end = |byte: &u8| b"\r\n".contains(byte);
    (cells.iter().filter(|cell| cell.iter().any(is_line_end))).flat_map(|cell| cell.split(is_line_end)).any(
        |line| line.contains(&delimiter) && line.split(|&byte| byte == delimiter).any(looks_like_a_payee),
    )
}

/// Whether a cell starts as an address or an IBAN does, and is no British postcode.
fn looks_like_a_payee(cell: &[u8]) -> bool {
    match pasted::code(&String::from_utf8_lossy(cell)).to_ascii_lowercase().as_bytes() {
        [b'a'..=b'z', b'a'..=b'z', b'0'..=b'9', b'0'..=b'9', rest @ ..] => {
            !matches!(rest, [b'0'..=b'9', b'a'..=b'z', b'a'..=b'z', town @ ..] if !town.iter().any(u8::is_ascii_digit))
        }
        code => code.starts_with(b"tl1"),
    }
}

fn is_blank<'a>(mut cells: impl Iterator<Item = &'a [u8]>) -> bool {
    cells.all(|cell| cell.trim_ascii().is_empty())
}

fn column_name(cell: &[u8]) -> String {
    let text = String::from_utf8_lossy(&cell[..cell.len().min(100)]).to_lowercase();
    // Keep currency signs in a column's name. One such as that in `Amount (€)` must not be dropped, or euros would be read as
    // cents.
    let words = pasted::trim(&text).split(|it: char| it.is_whitespace() || "_-()[]:*".contains(it));
    words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_")
}
