//! Arithmetic on one reading, as the catalog keeps it. Once a sensor's labels are known, it comes to a [`Formula`].

use serde::{Deserialize, Serialize};

use crate::condition::{Condition, Label, as_number};
use crate::formula::{Formula, Op};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expression {
    /// NULL if it is no number.
    Label(Label),
    /// A label that is compared directly with a column. If it is no number, it is above them all.
    Limit(Label),
    /// 1 if it holds, and otherwise 0.
    Test(Box<Condition>),
    Apply(Op, Vec<Expression>),
}

impl From<Op> for Expression {
    fn from(op: Op) -> Expression {
        Expression::Apply(op, Vec::new())
    }
}

impl Expression {
    pub fn choose(when: Condition, then: Expression, otherwise: Expression) -> Expression {
        Expression::Apply(Op::Choose, vec![Expression::Test(when.into()), then, otherwise])
    }

    /// What is left to work out for a sensor with these labels.
    pub fn residue<'a>(&self, text: &impl Fn(Label) -> &'a str) -> Formula {
        match self {
            Expression::Label(label) => Formula::constant(as_number(text(*label)).unwrap_or(f64::NAN)),
            Expression::Limit(label) => Formula::constant(as_number(text(*label)).unwrap_or(f64::INFINITY)),
            Expression::Test(condition) => condition.residue(text).as_truth(),
            Expression::Apply(op, operands) => {
                let operands = Vec::from_iter(operands.iter().map(|operand| operand.residue(text)));
                Formula::new(*op, &Vec::from_iter(&operands))
            }
        }
    }

    /// The parts of it that read labels.
    pub fn leaves(&self) -> Vec<&Expression> {
        match self {
            Expression::Apply(_, operands) => operands.iter().flat_map(Expression::leaves).collect(),
            leaf => vec![leaf],
        }
    }

    pub fn reads_previous(&self) -> bool {
        match self {
            Expression::Label(_) | Expression::Limit(_) => false,
            Expression::Test(condition) => condition.reads_previous(),
            Expression::Apply(op, operands) => {
                matches!(op, Op::Previous | Op::Elapsed) || operands.iter().any(Expression::reads_previous)
            }
        }
    }

    pub fn labels(&self) -> Vec<Label> {
        match self {
            Expression::Label(label) | Expression::Limit(label) => vec![*label],
            Expression::Test(condition) => condition.labels(),
            Expression::Apply(_, operands) => operands.iter().flat_map(Expression::labels).collect(),
        }
    }
}
