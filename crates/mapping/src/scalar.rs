//! The many ways in which a number is written.

use serde_json::Value;

use crate::extract::as_text;
use crate::{BadReading, ValueRule};

impl ValueRule {
    /// The value as decimal text, so that it can be rounded on its digits like any other.
    pub(crate) fn decimal(&self, value: &Value) -> Result<String, BadReading> {
        let mut number = match value {
            _ if self.pick.is_some() => self.number_for(self.picked(value).ok_or(BadReading::NoFit)?.1.trim()),
            Value::Number(number) => number.as_f64().map(|number| self.in_place_of(number)),
            Value::Bool(is_on) => self.number_for(if *is_on { "true" } else { "false" }),
            Value::String(text) => self.number_for(text.trim()),
            _ => None,
        }
        .ok_or(BadReading::Value)?;
        if self.fahrenheit {
            number = (number - 32.0) / 1.8;
        }
        number = number * self.scale.unwrap_or(1.0) + self.offset.unwrap_or(0.0);
        // Fifteen digits give back the sender's own, and drop the error of the arithmetic above.
        number.is_finite().then(|| format!("{number:.14e}")).ok_or(BadReading::Value)
    }

    /// What its `pick` finds, and where in the text that starts.
    pub(crate) fn picked(&self, value: &Value) -> Option<(usize, String)> {
        self.pick.as_ref()?.find(&as_text(value)).map(|(start, text)| (start, text.to_owned()))
    }

    fn number_for(&self, text: &str) -> Option<f64> {
        let own = self.words.iter().map(|(word, &number)| (word.as_str(), number));
        let mut words = own.chain([("true", 1.0), ("false", 0.0), ("on", 1.0), ("off", 0.0)]);
        words
            .find(|(word, _)| word.eq_ignore_ascii_case(text))
            .map(|(_, number)| number)
            .or_else(|| text.parse().ok().map(|number| self.in_place_of(number)))
    }

    /// A word may itself be a number.
    fn in_place_of(&self, sent: f64) -> f64 {
        self.words.iter().find(|(word, _)| word.parse() == Ok(sent)).map_or(sent, |(_, &number)| number)
    }
}

/// The text with quotes around each bare `NaN` or `Infinity`, if it has any. Python and some firmware write those for a failed
/// probe. They are not JSON, so without quotes one of them would cost every reading beside it.
pub fn quote_non_numbers(json: &str) -> Option<String> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
    let (bytes, mut quoted, mut copied, mut at, mut is_in_text) = (json.as_bytes(), String::new(), 0, 0, false);
    while let Some(byte) = bytes.get(at) {
        let mut length = 1;
        match byte {
            b'"' => is_in_text = !is_in_text,
            b'\\' if is_in_text => length = 2,
            _ if !is_in_text && is_in_word(byte) => {
                length = bytes[at..].iter().take_while(|byte| is_in_word(byte)).count();
                let word = &json[at..at + length];
                if ["nan", "inf", "infinity"].iter().any(|it| it.eq_ignore_ascii_case(word.trim_start_matches('-'))) {
                    quoted.extend([&json[copied..at], "\"", word, "\""]);
                    copied = at + length;
                }
            }
            _ => {}
        }
        at += length;
    }
    (copied > 0).then(|| quoted + &json[copied..])
}
