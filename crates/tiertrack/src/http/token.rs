//! A token's text. It is a secret, a dot, and the **depots' part**, which is a hash of that secret.
//!
//! Depots take that part alone, and roots only the whole. So a depot need never be shown what is good at the roots. Nodes keep the hash of
//! the part. Any other text, as from an earlier release or in `--token-file`, is a token too, and has no part but itself.

use axum::Router;
use axum::http::HeaderValue;
use axum::middleware::map_response;
use axum::response::Response;
use ring::digest::{SHA256, digest};
use tiertrack_protocol::TokenHash;

/// A depot's replies have it, so that a command can tell one from a root before it shows a token.
pub const DEPOT_HEADER: &str = "tiertrack-depot";
const PREFIX: &str = "depots-";

/// A token that cannot be guessed.
pub fn new_token() -> String {
    let secret = format!("{:032x}", rand::random::<u128>());
    format!("{secret}.{}", part_for(&secret))
}

/// All that a depot needs of a token.
pub fn depots_part(token: &str) -> &str {
    token.split_once('.').filter(|&(secret, part)| part_for(secret) == part).map_or(token, |(_, part)| part)
}

/// What the roots know a token by. A depots' part alone is known by nothing that they keep.
pub fn hash_token(token: &str) -> TokenHash {
    let is_a_part = token.strip_prefix(PREFIX).is_some_and(|it| it.len() == 32 && u128::from_str_radix(it, 16).is_ok());
    if is_a_part { sha256(&format!("\n{token}")) } else { hash_at_depot(token) }
}

pub fn hash_at_depot(token: &str) -> TokenHash {
    sha256(depots_part(token))
}

pub fn mark_as_depot(routes: Router) -> Router {
    routes.layer(map_response(async |mut response: Response| {
        response.headers_mut().insert(DEPOT_HEADER, HeaderValue::from_static("1"));
        response
    }))
}

fn part_for(secret: &str) -> String {
    format!("{PREFIX}{:032x}", u128::from_be_bytes(*sha256(secret).first_chunk().expect("it has 32 bytes")))
}

fn sha256(text: &str) -> TokenHash {
    digest(&SHA256, text.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_depots_part_is_good_at_depots_and_nothing_that_is_made_from_it_is_at_roots() {
        let token = new_token();
        let (kept, part) = (hash_token(&token), depots_part(&token));
        assert_eq!([hash_at_depot(&token), hash_at_depot(part)], [kept; 2]);
        for guess in [part.to_owned(), format!(".{part}"), format!("{:032x}.{part}", 7), format!("{part}.{part}")] {
            assert_ne!(hash_token(&guess), kept, "{guess}");
        }
    }

    #[test]
    fn any_other_text_is_known_by_its_own_hash_everywhere() {
        for token in [&"3f".repeat(32), "a.secret.of.my.own", "depots-are-cold-and-far"] {
            assert_eq!([hash_token(token), hash_at_depot(token)], [sha256(token); 2]);
        }
    }
}
