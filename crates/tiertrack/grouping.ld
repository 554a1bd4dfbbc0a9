/* Gathers the code that a depot never runs, so that it lies apart from the code that it does.
 *
 * One program holds every role. Linux reads and maps a program at least 64 KB at a time, so where the roles' functions
 * are mixed a depot holds them all: journal/footprint.md. Each function has a section that is named after its path.
 * Only the order of the code changes, so a pattern that is wrong or out of date costs memory and nothing else.
 */
SECTIONS {
    .text.elsewhere : {
        *(.text.*openraft* .text.*redb* .text.*tiertrack_group* .text.*sqlparser*)
        *(.text.*tiertrack?daemon?root* .text.*tiertrack..daemon..root* .text.*tiertrack_root*)
        *(.text.*tiertrack?daemon?hub* .text.*tiertrack..daemon..hub* .text.*tiertrack_hub*)
        *(.text.*reqwest* .text.*toml* .text.*rcgen* .text.*indicatif* .text.*clap_complete*)
        *(.text.*object_store* .text.*quick_xml* .text.*chrono* .text.*tiertrack_archive* .text.*operator?archive*)
        *(.text.*parquet* .text.*snap?compress* .text.*snap?decompress* .text.*tiertrack_ask*)
    }
} INSERT AFTER .text;
