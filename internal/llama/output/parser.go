package output

import (
	"maps"
	"strings"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// section is the part of the output that a Parser is in.
type section uint8

const (
	sectionStart section = iota
	sectionReasoning
	sectionText
	sectionCallName
	sectionCallArguments
	sectionBetweenCalls
)

// Parser splits output that satisfies a Constraint. Its state depends only on the
// bytes so far, so replaying a turn's tokens restores it.
type Parser struct {
	allowsCalls bool
	// hasSchema reports that the answer is either a document or calls.
	hasSchema bool
	// requiresCall reports that the answer consists of calls.
	requiresCall bool
	section      section
	// partialCharacter is the start of a UTF-8 sequence.
	partialCharacter []byte
	// pending is text that may turn out to belong to a tag.
	pending string
	// skipsLineBreaks is set between a reasoning tag and the next other character.
	skipsLineBreaks bool
	arguments       valueScanner
	hasCall         bool
	// foreignHeaders holds those results of Format.listForeignHeaders that start with the whole output.
	foreignHeaders map[string]string
}

// NewParser returns a parser at the start of a turn.
func NewParser(format Format) *Parser {
	sections := [...]section{ReasoningAbsent: sectionText, ReasoningOptional: sectionStart, ReasoningStarted: sectionReasoning}
	return &Parser{
		allowsCalls: format.AllowsCalls(), hasSchema: len(format.Parameters.Schema) > 0,
		requiresCall: format.Parameters.ToolChoice == engine.ToolChoiceRequired, section: sections[format.Reasoning],
		foreignHeaders: format.listForeignHeaders(),
	}
}

// ContinueCharacter lets the output complete the character inside which promptSuffix ends, if any.
// max_tokens can end the previous turn there.
func (p *Parser) ContinueCharacter(promptSuffix string) {
	for utf8.FullRuneInString(promptSuffix) {
		_, size := utf8.DecodeRuneInString(promptSuffix)
		promptSuffix = promptSuffix[size:]
	}
	p.partialCharacter = []byte(promptSuffix)
}

// ParseText adds what text completes to the Text and Deltas of event. Invalid UTF-8
// becomes U+FFFD.
func (p *Parser) ParseText(text string, event *engine.Event) {
	p.partialCharacter = append(p.partialCharacter, text...)
	for utf8.FullRune(p.partialCharacter) {
		character, size := utf8.DecodeRune(p.partialCharacter)
		p.partialCharacter = p.partialCharacter[size:]
		p.parseCharacter(character, event)
	}
}

// EndTurn adds the pending text and Finish to event.
func (p *Parser) EndTurn(event *engine.Event) {
	if len(p.partialCharacter) > 0 {
		p.parseCharacter(utf8.RuneError, event)
	}
	p.releasePending(len(p.pending), event)
	event.Finish = engine.FinishStop
	if p.hasCall {
		event.Finish = engine.FinishToolCalls
	}
}

// ReleaseWithheld adds the pending text to event, which is the last of a turn that the model has not
// ended, unless the constraint makes that text a part of a tag. It keeps a partial character, which the
// next turn can complete.
func (p *Parser) ReleaseWithheld(event *engine.Event) {
	if p.section == sectionReasoning || !p.hasSchema && !p.requiresCall {
		p.releasePending(len(p.pending), event)
	}
}

func (p *Parser) parseCharacter(character rune, event *engine.Event) {
	if p.skipsLineBreaks && character == '\n' {
		return
	}
	p.skipsLineBreaks = false
	p.pending += string(character)
	switch p.section {
	case sectionStart:
		if p.pending == vocabulary.ReasoningStart {
			p.enterSection(sectionReasoning)
			p.skipsLineBreaks = true
		} else if !isStartOfTag(p.pending, vocabulary.ReasoningStart) {
			p.section = sectionText
			p.scanText(event)
		}
	case sectionReasoning:
		isEnd := p.releaseUntil(vocabulary.ReasoningEnd, event)
		if isEnd {
			p.enterSection(sectionText)
			p.skipsLineBreaks = true
		}
	case sectionText, sectionBetweenCalls:
		p.scanText(event)
	case sectionCallName:
		if header, isComplete := strings.CutSuffix(p.pending, vocabulary.BeforeArguments); isComplete {
			p.startCall(strings.TrimPrefix(header, vocabulary.BeforeName), event)
		}
	case sectionCallArguments:
		p.releasePending(len(p.pending), event)
		p.arguments.scanCharacter(character)
		if p.arguments.depth == 0 {
			p.enterSection(sectionBetweenCalls)
		}
	}
}

func (p *Parser) startCall(name string, event *engine.Event) {
	event.Deltas = append(event.Deltas, engine.Delta{Kind: engine.DeltaToolName, Text: []byte(name)})
	p.hasCall = true
	p.enterSection(sectionCallArguments)
}

func (p *Parser) enterSection(next section) {
	p.section, p.pending, p.foreignHeaders = next, "", nil
}

func (p *Parser) scanText(event *engine.Event) {
	maps.DeleteFunc(p.foreignHeaders, func(header, _ string) bool { return !isStartOfTag(p.pending, header) })
	if len(p.foreignHeaders) > 0 {
		if name, isComplete := p.foreignHeaders[p.pending]; isComplete {
			p.startCall(name, event)
		}
		return
	}
	if p.hasSchema && p.section == sectionText && !isStartOfTag(p.pending, vocabulary.CallStart) {
		// A string in the document can contain the tag.
		p.allowsCalls = false
	}
	if !p.allowsCalls {
		p.releasePending(len(p.pending), event)
		return
	}
	isCall := p.releaseUntil(vocabulary.CallStart, event)
	if isCall {
		p.enterSection(sectionCallName)
	}
}

// releaseUntil releases the pending text that cannot belong to tag or to a line
// break before it. It reports whether the tag is complete.
func (p *Parser) releaseUntil(tag string, event *engine.Event) bool {
	size := 0
	for !isStartOfTag(strings.TrimPrefix(p.pending[size:], "\n"), tag) {
		size++
	}
	p.releasePending(size, event)
	return strings.HasSuffix(p.pending, tag)
}

func isStartOfTag(text, tag string) bool {
	return strings.HasPrefix(tag, text)
}

// releasePending moves size bytes to the field of event that the section belongs to.
func (p *Parser) releasePending(size int, event *engine.Event) {
	if size == 0 {
		return
	}
	text := p.pending[:size]
	p.pending = p.pending[size:]
	switch p.section {
	case sectionStart, sectionText:
		event.Text = append(event.Text, text...)
	case sectionReasoning:
		appendDelta(event, engine.DeltaReasoning, text)
	case sectionCallArguments:
		appendDelta(event, engine.DeltaToolArguments, text)
	}
}

func appendDelta(event *engine.Event, kind engine.DeltaKind, text string) {
	if len(event.Deltas) == 0 || event.Deltas[len(event.Deltas)-1].Kind != kind {
		event.Deltas = append(event.Deltas, engine.Delta{Kind: kind})
	}
	last := &event.Deltas[len(event.Deltas)-1]
	last.Text = append(last.Text, text...)
}

// valueScanner tracks the nesting of valid JSON.
type valueScanner struct {
	depth                 int
	isInString, isEscaped bool
}

func (s *valueScanner) scanCharacter(character rune) {
	switch {
	case s.isEscaped:
		s.isEscaped = false
	case character == '"':
		s.isInString = !s.isInString
	case s.isInString:
		s.isEscaped = character == '\\'
	case character == '{':
		s.depth++
	case character == '}':
		s.depth--
	}
}
