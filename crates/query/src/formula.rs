//! Arithmetic on one reading, as a depot works it out. Labels have become constants by then.
//!
//! A formula is a flat list of operations on a stack, so no layout can make a depot recurse. Its numbers are SQL's REAL, with NaN for NULL.
//! A truth is 1 or 0, and never NULL, since every `NOT` has been pushed down to the comparisons.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::condition::Comparison;
use crate::{Sample, Zone, kinetic};

/// In thousandths. What one reading contributes is held to this, which is a thousand times the greatest value.
pub const MAX_TERM: i64 = 1 << 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
}

impl Operator {
    #[inline]
    pub fn apply(self, left: f64, right: f64) -> f64 {
        match self {
            Operator::Add => left + right,
            Operator::Subtract => left - right,
            Operator::Multiply => left * right,
            Operator::Divide if right == 0.0 => f64::NAN,
            Operator::Divide => left / right,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Op {
    /// The bits of an `f64`.
    Constant(u64),
    Value,
    Previous,
    Elapsed,
    LocalHour(Zone),
    LocalWeekday(Zone),
    /// These four take one operand.
    Abs,
    Round,
    IsNull,
    /// See [`kinetic::rate`].
    Ageing(u8),
    /// These take two.
    Arithmetic(Operator),
    Compare(Comparison),
    And,
    Or,
    /// Takes a truth, a result for if it holds, and one for if it does not.
    Choose,
}

impl Op {
    pub const NULL: Op = Op::Constant(f64::NAN.to_bits());

    /// Processors differ in the bits of the NaN that they make, and a layout's digest must not.
    pub fn constant(number: f64) -> Op {
        if number.is_nan() { Op::NULL } else { Op::Constant(number.to_bits()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Formula(Vec<Op>);

impl Formula {
    pub fn constant(number: f64) -> Formula {
        Formula(vec![Op::constant(number)])
    }

    /// `op` on its operands, with whatever does not depend on the reading worked out.
    pub fn new(op: Op, operands: &[&Formula]) -> Formula {
        let known = Vec::from_iter(operands.iter().map(|operand| operand.as_constant()));
        let has_null = known.iter().flatten().any(|number| number.is_nan());
        match (op, &known[..]) {
            (Op::Arithmetic(_), _) if has_null => Formula::constant(f64::NAN),
            (Op::Compare(_), _) if has_null => Formula::constant(0.0),
            (Op::Choose, [Some(truth), ..]) => operands[if *truth == 1.0 { 1 } else { 2 }].clone(),
            (Op::And | Op::Or, &[Some(truth), _] | &[_, Some(truth)]) if (truth == 1.0) == (op == Op::Or) => {
                Formula::constant(truth)
            }
            (Op::And | Op::Or, [Some(_), _]) => operands[1].clone(),
            (Op::And | Op::Or, [_, Some(_)]) => operands[0].clone(),
            _ => {
                let whole = Formula(operands.iter().flat_map(|operand| &operand.0).copied().chain([op]).collect());
                let is_known = !known.is_empty() && known.iter().all(Option::is_some);
                if is_known { Formula::constant(whole.of(Sample::default(), None)) } else { whole }
            }
        }
    }

    pub fn as_constant(&self) -> Option<f64> {
        if let [Op::Constant(bits)] = self.0[..] { Some(f64::from_bits(bits)) } else { None }
    }

    pub fn ops(&self) -> &[Op] {
        &self.0
    }

    pub fn reads_previous(&self) -> bool {
        self.0.iter().any(|op| matches!(op, Op::Previous | Op::Elapsed))
    }

    /// The most that it takes in a layout.
    pub fn most_bytes(&self) -> usize {
        let of_zone = |op: &Op| if let Op::LocalHour(it) | Op::LocalWeekday(it) = op { it.most_bytes() } else { 0 };
        2 + self.0.iter().map(|op| 11 + of_zone(op)).sum::<usize>()
    }

    /// An operand that is missing, as it could be in what a peer has sent, is NULL.
    pub fn of(&self, reading: Sample, previous: Option<Sample>) -> f64 {
        let (mut top, mut stack) = (f64::NAN, SmallVec::<[f64; 12]>::new());
        let units = |thousandths: i64| thousandths as f64 / 1000.0;
        for op in &self.0 {
            let mut push = |number: f64| {
                stack.push(top);
                number
            };
            top = match *op {
                Op::Constant(bits) => push(f64::from_bits(bits)),
                Op::Value => push(units(reading.value)),
                Op::Previous => push(previous.map_or(f64::NAN, |it| units(it.value))),
                Op::Elapsed => push(previous.map_or(f64::NAN, |it| units(reading.time - it.time))),
                Op::LocalHour(zone) => push(zone.hour(reading.time) as f64),
                Op::LocalWeekday(zone) => push(zone.weekday(reading.time) as f64),
                Op::Abs => top.abs(),
                Op::Round => nearest_thousandths(top) / 1000.0,
                Op::IsNull => top.is_nan().into(),
                Op::Ageing(band) => kinetic::rate(band, top) / 1000.0,
                Op::Arithmetic(operator) => operator.apply(stack.pop().unwrap_or(f64::NAN), top),
                Op::Compare(comparison) => {
                    stack.pop().and_then(|left| left.partial_cmp(&top)).is_some_and(|it| comparison.accepts(it)).into()
                }
                Op::And => (stack.pop() == Some(1.0) && top == 1.0).into(),
                Op::Or => (stack.pop() == Some(1.0) || top == 1.0).into(),
                Op::Choose => stack.pop().zip(stack.pop()).filter(|it| it.1 == 1.0).map_or(top, |it| it.0),
            };
        }
        top
    }

    /// The same in thousandths.
    pub fn term(&self, reading: Sample, previous: Option<Sample>) -> Option<i64> {
        let number = Some(self.of(reading, previous)).filter(|number| !number.is_nan())?;
        Some((nearest_thousandths(number) as i64).clamp(-MAX_TERM, MAX_TERM))
    }
}

/// Rounds by the number's exact value, and a true half away from zero.
#[inline]
fn nearest_thousandths(number: f64) -> f64 {
    /// Adding this leaves no room for a fraction. It is several times quicker than `round`, which is a call on older processors.
    const WHOLE: f64 = (1_u64 << 52) as f64;
    let scaled = number.abs() * 1000.0;
    let nearest = if scaled < WHOLE { scaled + WHOLE - WHOLE } else { scaled };
    // The product may have been rounded to a half from either side.
    let is_short = || number.abs().mul_add(1000.0, -scaled) < 0.0;
    match (nearest - scaled).abs() == 0.5 {
        true => (scaled + if is_short() { -0.5 } else { 0.5 }).copysign(number),
        false => nearest.copysign(number),
    }
}
